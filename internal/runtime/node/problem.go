package node

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/protocol/message"
)

// maxStatusTextLength bounds the characters of one text in a node's status.
const maxStatusTextLength = 2000

// formatStatusText returns text, which may quote a file or a peer's reply, as one printable line of bounded length. A protobuf
// string must be valid UTF-8, or the whole status cannot be sent.
func formatStatusText(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsGraphic(character) {
			return ' '
		}
		return character
	}, fmt.Sprintf("%.*s", maxStatusTextLength, strings.ToValidUTF8(strings.ReplaceAll(text, "\n", "; "), "?")))
}

// SetProblem puts a finding of kind into the node's status, and logs its start. text follows the node's name in a
// sentence, and "" removes the finding.
func (n *Node) SetProblem(kind status.FindingKind, severity status.Severity, text string) {
	text = formatStatusText(text)
	hasKind := func(problem *message.Problem) bool { return problem.Kind == string(kind) }
	if text != "" && !slices.ContainsFunc(n.problems, hasKind) {
		n.logger.Error("the node "+text, "finding", kind)
	}
	n.problems = slices.DeleteFunc(n.problems, hasKind)
	if text != "" {
		n.problems = append(n.problems, &message.Problem{Kind: string(kind), IsCritical: severity == status.Critical, Text: text})
	}
}
