package s3api

import "testing"

func TestKeyARNMayNameAnyAWSPartition(t *testing.T) {
	for _, partition := range []string{"aws", "aws-cn", "aws-us-gov"} {
		if match := kmsAliasPattern.FindStringSubmatch("arn:" + partition + ":kms:cn-north-1:111122223333:alias/halina"); match == nil || match[1] != "halina" {
			t.Errorf("match in the partition %s = %q, expected the user halina", partition, match)
		}
	}
}
