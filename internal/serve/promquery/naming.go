package promquery

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// naming is what a query says around a selector about the labels of its series.
type naming struct {
	// named are the labels that it groups or joins by, up to and including the nearest aggregation.
	named []string
	// all is set if that keeps every label but those in without.
	all     bool
	without []string
	// summed is set if the series are only added up, so that those which it does not tell apart may be added up beforehand.
	summed bool
}

// namingOf reads a selector's surroundings, which go from the whole query inwards.
func namingOf(path []parser.Node) (n naming) {
	linear := true
	for _, node := range slices.Backward(path) {
		switch node := node.(type) {
		case *parser.ParenExpr, *parser.StepInvariantExpr, *parser.MatrixSelector:
		case *parser.AggregateExpr:
			if node.Without {
				n.all = true
			} else {
				n.named = append(n.named, node.Grouping...)
			}
			if node.Op == parser.TOPK || node.Op == parser.BOTTOMK { // They pass series on as they are.
				linear = false
				continue
			}
			if n.summed = linear && node.Op == parser.SUM; node.Without {
				n.without = node.Grouping
			}
			return n
		case *parser.BinaryExpr:
			linear = false
			if m := node.VectorMatching; m != nil && m.On {
				n.named = append(n.named, m.MatchingLabels...)
			}
		case *parser.Call:
			if node.Func.Name == "scalar" {
				return n
			}
			linear = linear && (isGrowth(node.Func.Name) || node.Func.Name == "irate")
			for _, arg := range labelArgs(node) {
				n.named = append(n.named, literal(arg))
			}
		default:
			linear = false
		}
	}
	return n
}

// labelArgs returns the arguments of a call that name labels for it to read.
func labelArgs(call *parser.Call) parser.Expressions {
	switch call.Func.Name {
	case "label_replace":
		return call.Args[3:4]
	case "label_join":
		return call.Args[3:]
	}
	return nil
}

// isGrowth reports whether a function goes only by how much a counter has grown over its range.
func isGrowth(function string) bool { return function == "rate" || function == "increase" }

// callerOf returns a selector's range, and the call whose argument it is. Either may be nil.
func callerOf(path []parser.Node) (_ *parser.Call, matrix *parser.MatrixSelector) {
	for _, node := range slices.Backward(path) {
		switch node := node.(type) {
		case *parser.ParenExpr, *parser.StepInvariantExpr:
		case *parser.MatrixSelector:
			matrix = node
		case *parser.Call:
			return node, matrix
		default:
			return nil, matrix
		}
	}
	return nil, matrix
}

// isSubtracted reports whether a selector, or a sum of it, is one side of a subtraction.
func isSubtracted(path []parser.Node) bool {
	for _, node := range slices.Backward(path) {
		switch node := node.(type) {
		case *parser.ParenExpr, *parser.StepInvariantExpr:
		case *parser.AggregateExpr:
			if node.Op != parser.SUM {
				return false
			}
		case *parser.BinaryExpr:
			return node.Op == parser.SUB
		default:
			return false
		}
	}
	return false
}
