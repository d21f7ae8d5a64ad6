package s3api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

func TestXMLThatWouldLoseAValueIsRefused(t *testing.T) {
	const rule = `<LifecycleConfiguration><Rule><Status>Enabled</Status>%s<Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>`
	const deletion = `<Delete><Object><Key>note</Key>%s</Object></Delete>`
	server := startServer(t)
	send := func(method, target, format, content string) reply {
		return server.sendCall(t, call{method: method, target: target, body: fmt.Sprintf(format, content)})
	}
	for _, filter := range []string{
		`<Filter><And/></Filter>`, `<Filter><And> </And></Filter>`, `<Filter>trash/</Filter>`, `<Filter><And>trash/</And></Filter>`,
		`<Filter><ObjectSizeGreaterThan/></Filter>`, `<Filter><Prefix><Value>trash/</Value></Prefix></Filter>`,
		`<Filter><Prefix xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:nil="true"/></Filter>`,
		`<Filter><ObjectSizeGreaterThan>900</ObjectSizeGreaterThan><ObjectSizeGreaterThan>1</ObjectSizeGreaterThan></Filter>`,
		`<Filter><Tag><Key>a</Key><Key>b</Key><Value>c</Value></Tag></Filter>`, `<Filter/><Status>Disabled</Status>`,
		`<Filter/><NoncurrentVersionExpiration><NoncurrentDays>90</NoncurrentDays><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>`,
	} {
		send("PUT", "/halina?lifecycle", rule, filter).expectStatus(t, 400, "MalformedXML")
	}
	for _, filter := range []string{`<Filter/>`, `<Filter><Prefix/></Filter>`, `<Prefix/>`, `<Filter><And><Prefix/></And></Filter>`} {
		send("PUT", "/halina?lifecycle", rule, filter).expectStatus(t, 200, "")
	}
	for _, content := range []string{`<Key>other</Key>`, `<ETag>a</ETag><ETag>*</ETag>`, `<VersionId>a</VersionId><VersionId>b</VersionId>`, `<Size/>`} {
		send("POST", "/halina?delete", deletion, content).expectStatus(t, 400, "MalformedXML")
	}
	send("PUT", "/halina?lifecycle", rule, `<Filter><Tag><Key>a</Key><Values>b</Values></Tag></Filter>`).expectStatus(t, 501, "NotImplemented")
	send("PUT", "/halina?lifecycle", strings.Replace(rule, "<Rule>", "<rule/><Rule>", 1), `<Filter/>`).expectStatus(t, 501, "NotImplemented")
	const versioning = `<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>`
	send("PUT", "/halina?versioning", `<VersioningConfiguration><Status>Enabled</Status>%s</VersioningConfiguration>`, `<Status>Suspended</Status>`).expectStatus(t, 400, "MalformedXML")
	send("PUT", "/halina?versioning", versioning+"%s", versioning).expectStatus(t, 400, "MalformedXML")
	send("PUT", "/halina/note?tagging", `<Tagging><TagSet>%s</TagSet></Tagging>`, `<Tags><Key>a</Key></Tags>`).expectStatus(t, 400, "MalformedXML")
}

func TestDefaultRuleWithoutAPredicateIsRefusedUnlessItIsStored(t *testing.T) {
	for _, filter := range []string{`{"Tag": null}`, `{"Prefix": null}`, `null`, `{"And": {}}`, `{"And": {"Prefix": "a", "Tags": []}}`, `{"Prefix": "a", "prefix": ""}`} {
		document := fmt.Appendf(nil, `{"Rules": [{"Status": "Enabled", "Filter": %s, "Expiration": {"Days": 1}}]}`, filter)
		if _, err := validation.ParseBucketDefaults(document); err == nil {
			t.Errorf("the filter %s is accepted", filter)
		}
		if _, err := validation.ParseStoredBucketDefaults(document); err != nil {
			t.Errorf("the stored filter %s fails with %v", filter, err)
		}
	}
}
