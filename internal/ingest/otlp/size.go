package otlp

// This file estimates the memory that a request takes once it is decoded. A small body can decode into a great many objects.

import "strings"

const (
	// These are in bytes. A point takes pointExtra more than other objects, which is claimed but does not count against maxDecoded.
	maxDecoded, objectSize, pointExtra, numberSize = 40 << 20, 100, 150, 8
	// pointDepth is how many objects deep a point is.
	pointDepth = 6
	maxDepth   = 32
)

// estimate is of a JSON request's bytes once decoded, and of its points but for those of summaries.
type estimate struct{ size, points int }

// decodedSize returns the bytes to claim, or an error if the request is too large.
func (f format) decodedSize(body []byte) (size int, err error) {
	if f == protobufFormat {
		return min(10*len(body), maxDecoded/2), nil
	}
	var e estimate
	e.addJSON(body)
	switch {
	case e.size > maxDecoded:
		return 0, tooLarge("the request has too many points and attributes")
	case e.points > maxPoints:
		return 0, errManyPoints
	}
	return e.size + pointExtra*e.points, nil
}

func (e *estimate) addJSON(body []byte) {
	e.size += len(body) / 2
	// texts has the last at each depth, which is the key of any object below it.
	var texts [pointDepth][]byte
	depth, textFrom := 0, 0
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == '"' && textFrom == 0:
			textFrom = i + 1
		case c == '"':
			if 0 <= depth && depth < pointDepth {
				texts[depth] = body[textFrom:i]
			}
			textFrom = 0
		case c == '\\':
			i++
		case textFrom > 0:
		case c == '{':
			depth++
			e.size += objectSize
			if depth == pointDepth && holdsPoints(string(texts[depth-2]), string(texts[depth-1])) {
				e.points++
			}
		case c == '}':
			depth--
		case c == ',':
			e.size += numberSize
		}
	}
}

// holdsPoints reports whether a field of a kind of metric has points that count against maxPoints.
func holdsPoints(kind, field string) bool {
	return (field == "dataPoints" || field == "data_points") && !strings.EqualFold(kind, "summary")
}
