// Keeps what the user has chosen in the page's address, so that it can be reloaded and shared.

const chosen = new URLSearchParams(location.hash.slice(1));

export const recall = (name) => chosen.get(name);

let writing;
let written = location.hash;

// If the user has gone to another address meanwhile, the page is about to load that one.
function write() {
  if (location.hash !== written) return;
  history.replaceState(null, '', `#${chosen}`);
  written = location.hash;
}

// Browsers allow only so many changes of address, so typing is waited out.
export function remember(name, value) {
  if (value) chosen.set(name, value);
  else chosen.delete(name);
  clearTimeout(writing);
  writing = setTimeout(write, 200);
}

onhashchange = () => location.reload();
