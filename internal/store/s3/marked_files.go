package s3

import (
	"cmp"
	"os"

	"driftlog/internal/textio"

	"github.com/aws/aws-sdk-go-v2/config"
)

// markedAWSFile names a credentials or config file that begins with a byte order mark, if there is one.
// The SDK skips such a file's first profile without a word, and cannot be given the decoded text.
func markedAWSFile() string {
	for _, name := range []string{
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename()),
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename()),
	} {
		if text, _ := os.ReadFile(name); textio.HasMark(text) {
			return name
		}
	}
	return ""
}
