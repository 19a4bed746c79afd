package link

// Kind says what a message is. Numbers are part of the wire format and stay below 128.
type Kind uint8

// Every kind of message, by the package that owns it.
const (
	kindAck     Kind = 0
	kindHello   Kind = 1
	kindWelcome Kind = 2
	kindExtra   Kind = 3 // is part of the header
	kindKnock   Kind = 4
	kindSize    Kind = 5
	kindSized   Kind = 6
	kindPiece   Kind = 7

	// Package member.
	KindSwap     Kind = 8
	KindContacts Kind = 9
	KindGreet    Kind = 10
	KindGoodbye  Kind = 11

	// Package roster.
	KindFloors Kind = 12
	KindRoster Kind = 13
	KindRouted Kind = 14
	KindList   Kind = 15
	KindLines  Kind = 16

	// Package node.
	KindCheck    Kind = 17
	KindHandOver Kind = 18
	KindClone    Kind = 19

	// Package series.
	KindWant   Kind = 20
	KindLayer  Kind = 21
	KindComing Kind = 22

	// Package recall.
	KindAsk   Kind = 24
	KindReply Kind = 25

	// Package settle.
	KindRows Kind = 26
	KindRead Kind = 27
	KindKept Kind = 28

	// Package limit.
	KindLimits Kind = 31

	// FirstEngineKind and above go to the engine. These are package rollcall's.
	FirstEngineKind Kind = 32
	KindState       Kind = 32
	KindOffer       Kind = 33
	KindTotal       Kind = 34
	KindProbe       Kind = 35
	KindHints       Kind = 36
	KindSearch      Kind = 37
	KindAside       Kind = 38
	LastEngineKind       = KindAside

	// FirstLabKind and above are free for experimental engines.
	FirstLabKind Kind = 96
)

var kindNames = [128]string{
	kindAck: "ack", kindHello: "hello", kindWelcome: "welcome", kindKnock: "knock", kindSize: "size", kindSized: "size", kindPiece: "piece",
	KindSwap: "swap", KindContacts: "contacts", KindGreet: "greet", KindGoodbye: "goodbye",
	KindFloors: "floors", KindRoster: "roster", KindRouted: "routed", KindList: "list", KindLines: "lines",
	KindCheck: "check", KindHandOver: "handover", KindClone: "clone", KindAsk: "ask", KindReply: "reply",
	KindRows: "rows", KindRead: "read", KindKept: "kept",
	KindWant: "want", KindLayer: "layer", KindComing: "coming", KindLimits: "limits",
	KindState: "state", KindOffer: "offer", KindTotal: "total", KindProbe: "probe", KindHints: "hints", KindSearch: "search", KindAside: "aside",
}

func (k Kind) String() string {
	if name := kindNames[k%128]; name != "" {
		return name
	}
	return "other"
}

// Settles reports whether a kind is settlement's, which has a rate limit of its own and counts against no other.
func (k Kind) Settles() bool   { return k >= KindRows && k <= KindKept }
func (k Kind) handshake() bool { return k == kindHello || k == kindWelcome || k == kindKnock }

func (k Kind) direct() bool { return k == KindSearch || k == KindProbe || k == KindHints }
