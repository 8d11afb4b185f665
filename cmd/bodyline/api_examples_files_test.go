package main

import "testing"

func TestThePythonClientWorksAmongManyOpenFiles(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	script(t, "python3", "-c", `
import json, os, resource, sys
from bodyline import Body
resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
held = [open(os.devnull) for _ in range(1100)]
Body(json.load(open(sys.argv[1]))).send("numbers", 1)`, accessTo(t, dir))
}
