// Package yamlfile decodes YAML strictly and reports decoding and validation errors as "file:line: message".
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// MaxFileBytes is the size limit of a file.
const MaxFileBytes = 16 << 20

// Document maps the field paths of a decoded file to lines. A path has the form "providers[2].price_per_gb".
type Document struct {
	name   string
	source []byte
	// root is nil for a file without content.
	root *yaml.Node
	// zoneErr describes the first time without a zone.
	zoneErr error
}

// ErrNoTimeZone marks the only error that comes with a complete result, in which such times are UTC.
var ErrNoTimeZone = errors.New("has no time zone")

// Read returns the content of the file at path, or an error if it exceeds MaxFileBytes.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%s: file exceeds the limit of %d bytes", path, MaxFileBytes)
	}
	return data, err
}

// Decode decodes data into out, whose fields keep their values where data omits them. An unknown field, a
// duplicate key and a second document are errors. name is the file name in error messages.
func Decode(name string, data []byte, out any) (*Document, error) {
	document := &Document{name: name, source: data}
	if err := document.checkIndicatorCount(); err != nil {
		return nil, err
	}
	loader, err := yaml.NewLoader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for {
		var parsed yaml.Node
		if err := loader.Load(&parsed); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, document.convertLoadError(err, out)
		}
		content := parsed.Content[0]
		if isNull(content) {
			continue
		}
		if document.root != nil {
			return nil, fmt.Errorf("%s:%d: second YAML document; expected exactly one", name, content.Line)
		}
		document.root = content
	}
	if document.root != nil {
		if err := document.normalizeNode(document.root, "", reflect.TypeOf(out)); err != nil {
			return nil, err
		}
		if err := document.root.Load(out, yaml.WithKnownFields(), yaml.WithUniqueKeys(false)); err != nil {
			return nil, document.convertLoadError(err, out)
		}
	}
	return document, document.zoneErr
}

// DecodeKeyword implements UnmarshalText for an enumeration whose values are in lower case.
func DecodeKeyword[T ~string](keyword *T, text []byte) error {
	*keyword = T(bytes.ToLower(text))
	return nil
}

func (d *Document) convertLoadError(err error, out any) error {
	var loadErrors []*yaml.LoadError
	if list, ok := errors.AsType[*yaml.LoadErrors](err); ok {
		loadErrors = list.Errors
	} else if single, ok := errors.AsType[*yaml.LoadError](err); ok {
		loadErrors = append(loadErrors, single)
	} else {
		return fmt.Errorf("%s: %w", d.name, err)
	}
	var converted []error
	for _, loadError := range loadErrors[:min(len(loadErrors), maxErrorCount)] {
		if strings.Contains(loadError.Message, "UTF-8") && !utf8.Valid(d.source) {
			return d.newEncodingError()
		}
		message := d.describeError(loadError, reflect.TypeOf(out))
		if d.root == nil {
			message += d.describeSyntaxContext(loadError)
		}
		converted = append(converted, d.locateError(max(loadError.Mark.Line, 1), errors.New(message)))
	}
	return errors.Join(converted...)
}

// Locate prefixes each FieldError of err, which Validator.Err returned, with the file name and the line of its
// field. A field that the file omits has the line of its nearest ancestor. Locate returns nil for nil.
func (d *Document) Locate(err error) error {
	fieldErrors, ok := errors.AsType[FieldErrors](err)
	if !ok {
		return err
	}
	located := make([]error, len(fieldErrors))
	for index, fieldError := range fieldErrors {
		_, line := d.findNode(fieldError.Path)
		located[index] = d.locateError(line, fieldError)
	}
	return errors.Join(located...)
}

// IsEmpty reports whether the file has only white space and comments.
func (d *Document) IsEmpty() bool { return d.root == nil }

// HasField reports whether the file sets the field at path.
func (d *Document) HasField(path string) bool {
	node, _ := d.findNode(path)
	return node != nil
}

// findNode returns the value and the line of the field at path, or nil and the line of its nearest ancestor.
func (d *Document) findNode(path string) (*yaml.Node, int) {
	line := 1
	node := d.root
	for _, key := range strings.FieldsFunc(path, func(r rune) bool { return strings.ContainsRune(".[]", r) }) {
		if node == nil {
			break
		}
		node, line = findChild(node, key, line)
	}
	return node, line
}

// findChild returns the value and the line of a mapping key or sequence index, or nil and parentLine.
func findChild(parent *yaml.Node, key string, parentLine int) (*yaml.Node, int) {
	if parent.Kind == yaml.AliasNode {
		parent = parent.Alias
	}
	if parent.Kind == yaml.SequenceNode {
		// Decoding skips empty items, so they have no index.
		items := slices.DeleteFunc(slices.Clone(parent.Content), isNull)
		if index, err := strconv.Atoi(key); err == nil && index < len(items) {
			return items[index], items[index].Line
		}
		return nil, parentLine
	}
	for index := 0; index+1 < len(parent.Content); index += 2 {
		if parent.Content[index].Value == key {
			return parent.Content[index+1], parent.Content[index].Line
		}
	}
	return nil, parentLine
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }
