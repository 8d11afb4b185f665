package api

import (
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestThePythonClientWorksAmongManyOpenFiles(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	Script(t, "python3", "-c", `
import json, os, resource, sys
from bodyline import Body
resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
held = [open(os.devnull) for _ in range(1100)]
Body(json.load(open(sys.argv[1]))).send("numbers", 1)`, accessTo(t, dir))
}
