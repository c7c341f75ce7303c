// What the view of a run shows. It is the query of the URL's fragment, as in #runs/ID?bug=BUG_ID, so
// every state has a URL. docs/users/dashboard.md lists the parameters.

// Returns the fragment's path and its parameters.
function parseFragment() {
  const [, path, query] = location.hash.match(/^#?([^?]*)\??(.*)$/s);
  return { path, selection: Object.fromEntries(new URLSearchParams(query)) };
}

// Parameters with an empty value are omitted. A browser would scroll to the top for "#" alone.
function formatFragment(selection) {
  return `#${parseFragment().path}?${new URLSearchParams(Object.entries(selection).filter(([, value]) => value))}`;
}

function createLink(selection, ...children) {
  return createElement("a", { href: formatFragment(selection) }, children);
}

// `choices` has the value, the label and the count of each. Those without a match are omitted.
function createFilterLinks(selection, parameter, choices) {
  const current = selection[parameter] ?? "";
  return choices.filter(([value, , count]) => count > 0 || value === current).map(([value, label, count]) =>
    createElement("a", {
      class: `filter ${value === current ? "selected" : ""}`,
      href: formatFragment({ ...selection, page: "", [parameter]: value }),
      "data-key": value,
    }, `${label} ${formatCount(count)}`));
}
