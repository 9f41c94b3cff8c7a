package schemas

import (
	"slices"
	"strings"

	"github.com/bufbuild/protocompile/ast"
	"github.com/bufbuild/protocompile/parser"
	"github.com/bufbuild/protocompile/reporter"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
)

// A protobufText is what a schema's text says, and its compiled form does not.
type protobufText struct {
	file *descriptorpb.FileDescriptorProto
	// declared lacks the messages that the compiler makes for map fields and groups.
	declared map[protoreflect.FullName]bool
	// spellsOutMaps says that a message has "option map_entry = true", as a registry prints the map field of a generated class.
	// The compiler refuses that in a text, and takes it in file.
	spellsOutMaps bool
}

func parseProtobuf(name, text string) (*protobufText, error) {
	handler := reporter.NewHandler(nil)
	tree, err := parser.Parse(name, strings.NewReader(text), handler)
	if err != nil {
		return nil, err
	}
	result, err := parser.ResultFromAST(tree, false, handler)
	if err != nil {
		return nil, err
	}
	t := &protobufText{file: result.FileDescriptorProto(), declared: map[protoreflect.FullName]bool{}}
	t.visit(result, protoreflect.FullName(t.file.GetPackage()), t.file.MessageType)
	return t, nil
}

func (t *protobufText) visit(result parser.Result, parent protoreflect.FullName, messages []*descriptorpb.DescriptorProto) {
	for _, message := range messages {
		name := parent.Append(protoreflect.Name(message.GetName()))
		_, t.declared[name] = result.MessageNode(message).(*ast.MessageNode)
		if i := slices.IndexFunc(message.GetOptions().GetUninterpretedOption(), isMapEntry); i >= 0 {
			options := message.Options
			options.MapEntry = new(options.UninterpretedOption[i].GetIdentifierValue() == "true")
			options.UninterpretedOption, t.spellsOutMaps = slices.Delete(options.UninterpretedOption, i, i+1), true
		}
		t.visit(result, name, message.NestedType)
	}
}

func isMapEntry(option *descriptorpb.UninterpretedOption) bool {
	return len(option.Name) == 1 && option.Name[0].GetNamePart() == "map_entry" && !option.Name[0].GetIsExtension()
}

// validate is for what the compiler checks only in a text. A map's entry with no key would crash the decoder.
func validate(root protoreflect.FileDescriptor) error {
	files, seen := []protoreflect.FileDescriptor{root}, map[string]bool{}
	var set descriptorpb.FileDescriptorSet
	for i := 0; i < len(files); i++ {
		if file := files[i]; !seen[file.Path()] {
			seen[file.Path()], set.File = true, append(set.File, protodesc.ToFileDescriptorProto(file))
			for j := range file.Imports().Len() {
				files = append(files, file.Imports().Get(j).FileDescriptor)
			}
		}
	}
	_, err := protodesc.NewFiles(&set)
	return err
}
