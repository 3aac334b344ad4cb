// Keeps what the user has chosen in the page's address, so that it can be reloaded and shared.

const chosen = new URLSearchParams(location.hash.slice(1));

export const recall = (name) => chosen.get(name);

let writing;

// Browsers allow only so many changes of address, so typing is waited out.
export function remember(name, value) {
  if (value) chosen.set(name, value);
  else chosen.delete(name);
  clearTimeout(writing);
  writing = setTimeout(() => history.replaceState(null, '', `#${chosen}`), 200);
}

onhashchange = () => location.reload();
