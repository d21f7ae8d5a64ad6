package wipe_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

func TestSprintfMatchesPackageFmt(t *testing.T) {
	const format = "%s: %q %.3q %.40s %v, 100%% of %d in %s, %q."
	arguments := []any{"plain", "a\"\n\xff", "żółw", "short", errors.New("cause"), 7, time.Second, []string{"a", "b"}}
	if actual, expected := wipe.Sprintf(format, arguments...), fmt.Sprintf(format, arguments...); actual != expected {
		t.Errorf("Sprintf = %s, expected %s", actual, expected)
	}
}

// fillValue gives every field below value one that is not zero.
func fillValue(value reflect.Value) {
	const text = "ż \"\\\n<{"
	switch value.Interface().(type) {
	case time.Time:
		value.Set(reflect.ValueOf(time.Unix(1_800_000_000, 5).UTC()))
		return
	case json.RawMessage:
		value.SetBytes([]byte(`{"raw":[1]}`))
		return
	}
	switch value.Kind() {
	case reflect.String:
		value.SetString(text)
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fillValue(value.Index(1))
	case reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
		fillValue(key)
		fillValue(element)
		value.SetMapIndex(key, element)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				fillValue(fieldValue)
			}
		}
	default:
		if reflect.TypeFor[int]().ConvertibleTo(value.Type()) {
			value.Set(reflect.ValueOf(3).Convert(value.Type()))
		}
	}
}

func TestMarshalJSONMatchesPackageJSON(t *testing.T) {
	decode := func(encoded []byte, err error) (decoded any) {
		if err := errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil {
			t.Fatalf("%s: %v", encoded, err)
		}
		return decoded
	}
	for _, response := range []any{
		new(adminapi.HeldVersionsResponse), new(adminapi.HeldContentResponse), new(adminapi.ReturnedRecord), new(adminapi.DamageReport),
		new(adminapi.SchedulesResponse), new(adminapi.EventsResponse), new(adminapi.ErasuresResponse), new(adminapi.ClusterStatus),
		new(adminapi.BackupJob), new(adminapi.BucketDefaults), new(adminapi.DrillResponse), new(adminapi.ErasurePolicy), new(adminapi.Usage),
		new(adminapi.AccessKeysResponse), new(adminapi.TokensResponse), new(adminapi.OwnerLookupResponse), new(adminapi.Trace),
	} {
		for range 2 {
			if actual, expected := decode(wipe.MarshalJSON(response)), decode(json.Marshal(response)); !reflect.DeepEqual(actual, expected) {
				t.Errorf("%T = %v, expected %v", response, actual, expected)
			}
			fillValue(reflect.ValueOf(response).Elem())
		}
	}
}

func TestMarshalJSONKeepsLatin1Text(t *testing.T) {
	encoded, err := wipe.MarshalJSON(adminapi.HeldVersion{Headers: map[string]string{"x-amz-meta-author": "M\xfcller"}})
	var decoded adminapi.HeldVersion
	if err := errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil || decoded.Headers["x-amz-meta-author"] != "Müller" {
		t.Errorf("headers = %q with error %v, expected Müller", decoded.Headers, err)
	}
}
