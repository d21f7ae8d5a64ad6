package s3mock

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

const defaultPageKeyCount = 1000

type listedObject struct {
	Key          string
	Size         int
	StorageClass string
}

type listingPage struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

// writePage answers a listing. A token is the index of its page, a colon, and the last key before that page.
func (b *Bucket) writePage(writer http.ResponseWriter, request Request) {
	indexText, lastKey, _ := strings.Cut(request.Token, ":")
	pageIndex, _ := strconv.Atoi(indexText)
	keys := slices.DeleteFunc(b.selectKeys(request.Key), func(key string) bool {
		return lastKey != "" && (key == lastKey || (key < lastKey) != b.paging.IsReversed)
	})
	if b.paging.IsReversed {
		slices.Reverse(keys)
	}
	keyCount := min(len(keys), cmp.Or(b.paging.KeyCount, defaultPageKeyCount))
	page := listingPage{IsTruncated: keyCount < len(keys)}
	if pageIndex < b.paging.EmptyPageCount {
		keyCount, page.IsTruncated = 0, true
	}
	keys = keys[:keyCount]
	if _, exists := b.objects[lastKey]; exists && b.paging.RepeatsKeys {
		keys = slices.Insert(keys, 0, lastKey)
	}
	for _, key := range keys {
		listed := listedObject{Key: key, Size: len(b.objects[key].content), StorageClass: "STANDARD"}
		if b.objects[key].isArchived {
			listed.StorageClass = "GLACIER"
		}
		page.Contents, lastKey = append(page.Contents, listed), key
	}
	if page.IsTruncated {
		page.NextContinuationToken = fmt.Sprintf("%d:%s", pageIndex+1, lastKey)
	}
	_ = xml.NewEncoder(writer).Encode(page)
}
