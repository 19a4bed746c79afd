package promquery

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"peerstat/internal/figures/summary"
)

// naming is what a query says around a selector about the labels of its series.
type naming struct {
	// named are the labels that it groups or joins by, as far out as its series keep them.
	named []string
	// all is set if that keeps every label but those in without.
	all     bool
	without []string
	// summed is set if the series are only added up, so that those which it does not tell apart may be added up beforehand.
	summed bool
	// mixesUnits is set if an aggregation puts series of different units together.
	mixesUnits bool
}

// namingOf reads a selector's surroundings, which go from the whole query inwards.
func namingOf(inner parser.Node, path []parser.Node) (n naming) {
	linear, aggregated := true, false
	var dropped []string
	name := func(names ...string) {
		n.named = append(n.named, slices.DeleteFunc(slices.Clone(names), func(label string) bool { return slices.Contains(dropped, label) })...)
	}
	for _, node := range slices.Backward(path) {
		switch node := node.(type) {
		case *parser.ParenExpr, *parser.StepInvariantExpr, *parser.MatrixSelector:
		case *parser.AggregateExpr:
			if n.all = n.all || node.Without && !aggregated; !node.Without {
				name(node.Grouping...)
			}
			if passesOn(node) {
				linear = false
				break
			}
			if !aggregated {
				if aggregated, n.summed = true, linear && node.Op == parser.SUM; node.Without {
					n.without = node.Grouping
				}
			}
			if n.mixesUnits = n.mixesUnits || slices.Contains(node.Grouping, summary.UnitLabel) == node.Without; !node.Without {
				return n
			}
			dropped = append(dropped, node.Grouping...)
		case *parser.BinaryExpr:
			linear = false
			name(joinedBy(node, inner)...)
		case *parser.Call:
			if node.Func.Name == "scalar" {
				return n
			}
			linear = linear && (isGrowth(node.Func.Name) || node.Func.Name == "irate")
			for _, arg := range labelArgs(node) {
				name(literal(arg))
			}
		default:
			linear = false
		}
		inner = node
	}
	return n
}

// passesOn reports whether an aggregation gives some of its series as they are.
func passesOn(node *parser.AggregateExpr) bool {
	return node.Op == parser.TOPK || node.Op == parser.BOTTOMK
}

// joinedBy returns the labels that one side of an operator needs, to be matched with the other side or copied to it.
func joinedBy(join *parser.BinaryExpr, side parser.Node) (names []string) {
	m, other, gives := join.VectorMatching, join.LHS, parser.CardManyToOne
	if m == nil {
		return nil
	}
	if side == join.LHS {
		other, gives = join.RHS, parser.CardOneToMany
	}
	if m.Card == gives {
		names = slices.Clone(m.Include)
	}
	switch {
	case m.On:
		return append(names, m.MatchingLabels...)
	case !slices.Contains(m.MatchingLabels, regionLabel) && hasRegion(other):
		return append(names, regionLabel)
	}
	return names
}

// hasRegion reports whether a part of a query names region so that its own result has that label.
func hasRegion(node parser.Node) bool {
	switch n := node.(type) {
	case *parser.VectorSelector:
		var options selector
		matchers, _ := options.takeOptions(n.LabelMatchers) // Parse has checked them.
		return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == regionLabel }) && !slices.Contains(options.merged, regionLabel)
	case *parser.AggregateExpr:
		lists := slices.Contains(n.Grouping, regionLabel)
		return lists && !n.Without || (passesOn(n) || n.Without && !lists) && hasRegion(n.Expr)
	case *parser.BinaryExpr:
		if m := n.VectorMatching; m != nil {
			if lists := slices.Contains(m.MatchingLabels, regionLabel); m.On && lists || !m.On && lists && m.Card == parser.CardOneToOne {
				return m.On
			} else if m.On && m.Card == parser.CardOneToOne {
				return false
			}
		}
	case *parser.Call:
		if n.Type() != parser.ValueTypeVector {
			return false
		}
	}
	return slices.ContainsFunc(parser.Children(node), hasRegion)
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
