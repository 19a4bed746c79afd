package testtool

import (
	"fmt"
	"time"
)

// MiddayZone names a time zone in which it is about noon, so that no day ends during the test.
func MiddayZone() string { return fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12) }
