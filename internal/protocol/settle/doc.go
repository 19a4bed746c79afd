// Package settle brings every logged write into the fleet's history, once, however late.
//
// A row is the figures of some nodes in one period. Each key has one place in a tree of shelves, whose shape is the
// same for every fleet, and a shelf is held by the running nodes nearest to a point. One rule runs it all:
// of two copies of a row, keep the heavier.
package settle
