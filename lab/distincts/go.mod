module peerstat/lab/distincts

go 1.26.0

require (
	github.com/apache/datasketches-go v0.3.0
	github.com/axiomhq/hyperloglog v0.3.0
	github.com/cespare/xxhash/v2 v2.3.0
	github.com/segmentio/go-hll v1.0.1
	peerstat v0.0.0
)

require (
	github.com/dgryski/go-metro v0.0.0-20250106013310-edb8663e5e33 // indirect
	github.com/kamstrup/intmap v0.5.2 // indirect
	github.com/pkg/errors v0.8.0 // indirect
	github.com/twmb/murmur3 v1.1.8 // indirect
)

replace peerstat => ../..
