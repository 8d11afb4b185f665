package discovery_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/discover-reads-a-test-as-a-bool.md.
func TestATemplateThatTestsAPartTakesAnyTextForTrue(t *testing.T) {
	if known.Bug(t, "d_state gave") {
		return
	}
	const entity = `{"name":null,"stat_t":"in","val_tpl":"{% if value_json.x %}true{% else %}false{% endif %}","pl_on":"true","pl_off":"false"}`
	feed(t, blocksFor(nil, [2]string{"ha/binary_sensor/d/config", entity}), reads("state", "true", `{"x":"unknown"}`))
}
