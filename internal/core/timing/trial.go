package timing

import "os"

// Trial names the design to try.
var Trial = os.Getenv("TRIAL")
