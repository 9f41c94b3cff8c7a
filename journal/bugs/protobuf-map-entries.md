# A Protobuf map made a refund a charge

**Who found it.** Two independent tests of `export` and `consume` with a schema registry.

**How it showed.** A `Refund` that was nested in a message with a map field was exported and printed as a `Charge`, with no error. And no value decoded if a serializer had registered a schema with a map.

**The causes.** A value names its message by position. We counted in the compiled schema, which has a hidden entry message for each map field, whereas Confluent's deserializer counts what the text declares.
And a registry prints a generated class's map as a message with `option map_entry = true`, which our compiler refuses in a text.

**The fix.** The text is parsed first, and only its own messages are counted. An entry that it spells out is one of them. Such a file goes to the compiler as a descriptor, and is validated afterwards.

A serializer that counts a generated class's hidden entries, against a text that does not spell them out, disagrees with Confluent's deserializer too. Nothing in the value tells the two ways apart, so we follow the deserializer.

**The tests** are three new rows among the odd schemas of `internal/tools/schemas/registry_test.go`, and `TestAMapsEntryThatIsNoneIsAnError`. Each schema is now parsed up to three times, once for each run.
