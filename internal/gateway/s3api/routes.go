package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/auth"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

const (
	adminOperationName = "Admin"
	// operationParameter is how some SDKs name the operation that the caller meant.
	operationParameter = "x-id"
)

// operation is a supported S3 operation.
type operation struct {
	name   string
	method string
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	serve       func(*exchange) error
	// permission admits an access key that has any permission of the mask.
	permission wire.Permission
	// action is what temporary credentials must allow. Zero refuses them.
	action temporary.Action
	traits validation.Trait
	// parameters lists what the operation accepts beyond what all do.
	parameters []string
}

const (
	canRead        = wire.PermissionRead
	canWrite       = wire.PermissionWrite
	canReadOrWrite = canRead | canWrite
)

var (
	versionParameters = []string{"versionId"}
	partParameters    = []string{"partNumber"}
	readParameters    = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
)

func makeListParameters(names ...string) []string {
	return append(names, "prefix", "delimiter", "encoding-type")
}

// In each table, the first operation that matches is selected.
var (
	serviceOperations = []operation{
		{"ListBuckets", http.MethodGet, "", (*exchange).listBuckets, canRead, 0, 0, []string{"prefix", "continuation-token", "max-buckets", "bucket-region"}},
	}
	bucketOperations = []operation{
		{"ListObjectsV2", http.MethodGet, "list-type", (*exchange).listObjectsV2, canRead, temporary.ListBucket, 0, makeListParameters("max-keys", "continuation-token", "start-after", "fetch-owner")},
		{"ListObjectVersions", http.MethodGet, "versions", (*exchange).listVersions, canRead, temporary.ListBucketVersions, 0, makeListParameters("max-keys", "key-marker", "version-id-marker")},
		{"ListMultipartUploads", http.MethodGet, "uploads", (*exchange).listUploads, canRead, temporary.ListBucketMultipartUploads, 0, makeListParameters("max-uploads", "key-marker", "upload-id-marker")},
		{"ListChanges", http.MethodGet, "changes", (*exchange).readChanges, canRead, temporary.ListBucket, 0, []string{"cursor", "prefix", "max-keys", "wait"}},
		{"GetBucketLocation", http.MethodGet, "location", (*exchange).getBucketLocation, wire.AllPermissions, temporary.LocateBucket, 0, nil},
		{"GetBucketVersioning", http.MethodGet, "versioning", (*exchange).getBucketVersioning, canRead, 0, 0, nil},
		// minio-go always asks for an optional header with withUpdatedAt.
		{"GetBucketLifecycleConfiguration", http.MethodGet, "lifecycle", (*exchange).getBucketLifecycle, canRead, 0, 0, []string{"withUpdatedAt"}},
		{"GetBucketCors", http.MethodGet, "cors", (*exchange).getBucketCORS, canRead, 0, 0, nil},
		{"GetBucketTagging", http.MethodGet, "tagging", (*exchange).getBucketTags, canRead, 0, 0, nil},
		{"GetBucketEncryption", http.MethodGet, "encryption", (*exchange).getBucketEncryption, canRead, 0, 0, nil},
		{"ListObjects", http.MethodGet, "", (*exchange).listObjectsV1, canRead, temporary.ListBucket, 0, makeListParameters("max-keys", "marker")},
		{"HeadBucket", http.MethodHead, "", (*exchange).headBucket, wire.AllPermissions, temporary.LocateBucket, 0, nil},
		{"PutBucketVersioning", http.MethodPut, "versioning", (*exchange).putBucketVersioning, canWrite, 0, 0, nil},
		{"PutBucketLifecycleConfiguration", http.MethodPut, "lifecycle", (*exchange).putBucketLifecycle, canWrite, 0, 0, nil},
		{"PutBucketCors", http.MethodPut, "cors", (*exchange).putBucketCORS, canWrite, 0, 0, nil},
		{"PutBucketTagging", http.MethodPut, "tagging", (*exchange).putBucketTags, canWrite, 0, 0, nil},
		{"PutBucketEncryption", http.MethodPut, "encryption", (*exchange).putBucketEncryption, canWrite, 0, 0, nil},
		{"CreateBucket", http.MethodPut, "", (*exchange).createBucket, canWrite, 0, validation.CreatesBucket, nil},
		{"DeleteObjects", http.MethodPost, "delete", (*exchange).deleteObjects, canWrite, temporary.LocateBucket, 0, nil},
		{"Batch", http.MethodPost, "batch", (*exchange).runBatch, canReadOrWrite, temporary.LocateBucket, 0, nil},
		{postObjectOperationName, http.MethodPost, "", (*exchange).postObject, canWrite, temporary.PutObject, validation.CreatesObject | validation.ChecksConditions, nil},
		{"DeleteBucketEncryption", http.MethodDelete, "encryption", (*exchange).deleteBucketEncryption, canWrite, 0, 0, nil},
		{"DeleteBucketLifecycle", http.MethodDelete, "lifecycle", (*exchange).deleteBucketLifecycle, canWrite, 0, 0, nil},
		{"DeleteBucketCors", http.MethodDelete, "cors", (*exchange).deleteBucketCORS, canWrite, 0, 0, nil},
		{"DeleteBucketTagging", http.MethodDelete, "tagging", (*exchange).deleteBucketTags, canWrite, 0, 0, nil},
		{"DeleteBucket", http.MethodDelete, "", (*exchange).deleteBucket, wire.PermissionErase, 0, 0, nil},
	}
	objectOperations = []operation{
		{"UploadPartCopy", http.MethodPut, "uploadId", (*exchange).copyPart, canWrite, temporary.PutObject, validation.CopiesPart, partParameters},
		{"UploadPart", http.MethodPut, "uploadId", (*exchange).uploadPart, canWrite, temporary.PutObject, 0, partParameters},
		{"PutObjectTagging", http.MethodPut, "tagging", (*exchange).putObjectTags, canWrite, temporary.PutObjectTagging, 0, versionParameters},
		{"RenameObject", http.MethodPut, "renameObject", (*exchange).renameObject, canWrite, temporary.PutObject, validation.RenamesObject, nil},
		{"CopyObject", http.MethodPut, "", (*exchange).copyObject, canWrite, temporary.PutObject, validation.CopiesObject | validation.CreatesObject | validation.ChecksConditions, nil},
		{"PutObject", http.MethodPut, "", (*exchange).putObject, canWrite, temporary.PutObject, validation.CreatesObject | validation.ChecksConditions, nil},
		{"ListParts", http.MethodGet, "uploadId", (*exchange).listParts, canReadOrWrite, temporary.ListMultipartUploadParts, 0, []string{"max-parts", "part-number-marker"}},
		{"GetObjectTagging", http.MethodGet, "tagging", (*exchange).getObjectTags, canRead, temporary.GetObjectTagging, 0, versionParameters},
		{"GetObjectAttributes", http.MethodGet, "attributes", (*exchange).getObjectAttributes, canRead, temporary.GetObject, 0, versionParameters},
		{"GetObject", http.MethodGet, "", (*exchange).getObject, canRead, temporary.GetObject, 0, readParameters},
		{"HeadObject", http.MethodHead, "", (*exchange).headObject, canRead, temporary.GetObject, 0, readParameters},
		{"CreateMultipartUpload", http.MethodPost, "uploads", (*exchange).createUpload, canWrite, temporary.PutObject, validation.CreatesObject, nil},
		{"CompleteMultipartUpload", http.MethodPost, "uploadId", (*exchange).completeUpload, canWrite, temporary.PutObject, validation.ChecksConditions, nil},
		{"AbortMultipartUpload", http.MethodDelete, "uploadId", (*exchange).abortUpload, canWrite, temporary.AbortMultipartUpload, validation.AbortsUpload, nil},
		{"DeleteObjectTagging", http.MethodDelete, "tagging", (*exchange).deleteObjectTags, canWrite, temporary.DeleteObjectTagging, 0, versionParameters},
		{"DeleteObject", http.MethodDelete, "", (*exchange).deleteObject, canWrite, temporary.DeleteObject, validation.ChecksConditions, versionParameters},
	}
)

func (x *exchange) selectOperation() (*operation, error) {
	table := serviceOperations
	if x.Path != "/" || x.IsVirtualHosted {
		if err := validation.CheckNames(x.Bucket, x.Key); err != nil {
			return nil, err
		}
		table = objectOperations
		if x.Key == "" {
			table = bucketOperations
		}
	}
	isCopy := model.IndexField(x.HTTP.Headers, model.CopySourceHeader) >= 0 || slices.ContainsFunc(x.Query, func(parameter model.Field) bool {
		return strings.EqualFold(parameter.Name, model.CopySourceHeader)
	})
	for index := range table {
		candidate := &table[index]
		if candidate.method == x.HTTP.Method && (isCopy || candidate.traits&validation.Copies == 0) &&
			(candidate.subresource == "" || x.HasParameter(candidate.subresource)) {
			return candidate, candidate.checkParameters(x.Query)
		}
	}
	return nil, model.ErrNotImplemented
}

// checkParameters refuses unknown parameters, since one may name an unsupported
// operation: PUT ?acl must not overwrite an object. S3 ignores parameters that
// start with "x-". Those that stand for headers are checked as headers.
func (o *operation) checkParameters(query []model.Field) error {
	for index, parameter := range query {
		switch name := parameter.Name; {
		case name == operationParameter && parameter.Value != o.name:
			return model.ErrInvalidRequest.WithMessage("The parameter %s names %.64q, but the method and URL select %s. Is the key or the upload ID empty?",
				name, parameter.Value, o.name)
		case strings.HasPrefix(name, "x-"), strings.HasPrefix(name, "X-"), auth.IsHeaderParameter(name):
		case name != o.subresource && !slices.Contains(o.parameters, name):
			return model.ErrNotImplemented.WithMessage("The query parameter %q is not supported on this request.", name)
		case model.IndexField(query[:index], name) >= 0:
			return model.ErrInvalidArgument.WithMessage("The query parameter %q is repeated.", name)
		case parameter.Value == "" && (name == "" || name == "versionId" || name == "uploadId"):
			return model.ErrInvalidArgument.WithMessage("The query parameter %q is empty.", name)
		}
	}
	return nil
}
