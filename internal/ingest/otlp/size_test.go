package otlp

import (
	"fmt"
	"strings"
	"testing"
)

func TestACollectorsDefaultBatchFromManyResourcesIsNotTooLarge(t *testing.T) {
	const batch = 8192
	for _, c := range []struct{ points, attributes int }{{1, 12}, {2, 20}, {3, 24}} {
		attributes := strings.Repeat(`{"key":"k8s.attr.name","value":{"stringValue":"value-1234"}},`, c.attributes)
		metrics := strings.Repeat(`{"name":"m","sum":{"aggregationTemporality":1,"dataPoints":[{"timeUnixNano":9,"asInt":1}]}},`, c.points)
		resource := fmt.Sprintf(`{"resource":{"attributes":[%s]},"scopeMetrics":[{"metrics":[%s]}]},`, strings.TrimSuffix(attributes, ","), strings.TrimSuffix(metrics, ","))
		text := []byte(`{"resourceMetrics":[` + strings.TrimSuffix(strings.Repeat(resource, batch/c.points), ",") + "]}")
		if _, err := jsonFormat.decodedSize(text); err != nil {
			t.Errorf("%+v as JSON: %v", c, err)
		}
		if _, err := decoded(asProtobuf(t, string(text))); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
