// Builds and updates the page. Text only ever becomes a text node or an attribute value, never markup.

/** @typedef {Node | string | false | undefined} Child */

const SVG_TAGS = new Set(['svg', 'path', 'rect', 'text']);

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children False and undefined are left out.
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

/** @param {Node | undefined} node */
const getKey = (node) => node instanceof HTMLElement ? node.dataset.key : undefined;

/**
 * Makes the children of parent equal to children. It keeps the elements that it can, so that focus, selection and a
 * click in progress survive an update. A child with the attribute data-key continues only the element with the same key.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((next, index) => {
    const key = getKey(next);
    if (key !== undefined && key !== getKey(parent.childNodes[index])) {
      const earlier = [...parent.childNodes].slice(index).find((child) => getKey(child) === key);
      if (earlier?.contains(document.activeElement)) {
        // An element that moves loses the focus.
        earlier.after(...[...parent.childNodes].slice(index, [...parent.childNodes].indexOf(earlier)));
      } else {
        parent.insertBefore(earlier ?? next.cloneNode(), parent.childNodes[index] ?? null);
      }
    }
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(next);
    } else if (current instanceof Element && next instanceof Element && current.tagName === next.tagName) {
      updateAttributes(current, next);
      updateChildren(current, [...next.childNodes]);
    } else if (!current.isEqualNode(next)) {
      current.replaceWith(next);
    }
  });
  while (parent.childNodes.length > children.length) {
    parent.lastChild?.remove();
  }
}

/** @param {Element} current @param {Element} next */
function updateAttributes(current, next) {
  // The attribute open belongs to the user, who has expanded a details element.
  for (const name of current.getAttributeNames().filter((name) => name !== 'open' && !next.hasAttribute(name))) {
    current.removeAttribute(name);
  }
  for (const {name, value} of next.attributes) {
    if (current.getAttribute(name) !== value) {
      current.setAttribute(name, value);
    }
  }
}

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} text */
export const renderNote = (text) => createElement('p', {class: 'note'}, text);

/** @param {string} id @param {string} title @param {...Child} children */
export const renderPanel = (id, title, ...children) => createElement('section', {id}, createElement('h2', {}, title), ...children);

/** Keys a row by its links, so that the focus follows it to another position. @param {Child[]} cells @returns {Record<string, string>} */
function buildRowAttributes(cells) {
  const key = cells.map((cell) => cell instanceof HTMLAnchorElement ? cell.hash : '').join('');
  return key ? {'data-key': key} : {};
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {string} emptyText
 * @param {number} textColumnCount The columns after these hold numbers.
 */
export function renderTable(headings, rows, emptyText, textColumnCount = 1) {
  /** @param {string} tag @param {Child[]} cells */
  const renderRow = (tag, cells) => createElement('tr', buildRowAttributes(cells),
    ...cells.map((cell, index) => createElement(tag, {class: index < textColumnCount ? '' : 'number'}, cell)));
  return rows.length === 0 ? renderNote(emptyText) :
    createElement('table', {}, renderRow('th', headings), ...rows.map((cells) => renderRow('td', cells)));
}
