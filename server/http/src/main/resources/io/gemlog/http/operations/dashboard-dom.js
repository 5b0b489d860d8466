// Every value reaches the page as text.

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {unknown} value */
export function createElement(tag, value) {
  const element = document.createElement(tag);
  element.textContent =
    typeof value === "number" ? value.toLocaleString() : String(value || "–");
  return element;
}

/**
 * Makes the children of `parent` equal to `sources`. It changes only the nodes that differ, which
 * preserves the selection and the scroll offsets.
 * @param {Element} parent
 * @param {Node[]} sources
 */
export function patchChildren(parent, sources) {
  const targets = [...parent.childNodes];
  targets.slice(sources.length).forEach((target) => target.remove());
  sources.forEach((source, index) => {
    const target = targets[index];
    if (!target) parent.append(source);
    else if (target.nodeName !== source.nodeName) target.replaceWith(source);
    else if (target instanceof Element && source instanceof Element)
      patchElement(target, source);
    else if (target.nodeValue !== source.nodeValue)
      target.nodeValue = source.nodeValue;
  });
}

/** @param {Element} target @param {Element} source */
function patchElement(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes)
    target.setAttribute(name, value);
  patchChildren(target, [...source.childNodes]);
}
