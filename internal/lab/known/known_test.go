package known

import (
	"os"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAMarkedFailurePasses(t *testing.T) {
	if Bug(t, "the sum is 5") {
		return
	}
	t.Fatal("the sum is 5")
}

func TestAMarkThatIsWrongFails(t *testing.T) {
	testkit.Long(t)
	const inner = "KNOWN_TEST_INNER"
	for name, want := range map[string]string{"passes": "no longer shows", "differs": "but not with"} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(inner) == "" {
				t.Setenv(inner, "marked")
				if output, failed := runApart(t); !failed || !strings.Contains(output, want) {
					t.Errorf("failed is %t, with:\n%s", failed, output)
				}
				return
			}
			if os.Getenv(inner) == "marked" {
				t.Setenv(inner, "bare")
				t.Setenv(showing, "")
			}
			if !Bug(t, "the sum is 5") && name == "differs" {
				t.Fatal("no disk")
			}
		})
	}
}
