// Keeps what the user has chosen in the page's address, so that it can be reloaded and shared.

import './sign-in.js'; // It brings back the address at which a sign-in began.

const PLACE = ['page', 'find', 'table', 'view']; // What the Back button changes. A draft of SQL stays.
const OWN = {isOwn: true};

const chosen = new URLSearchParams(location.hash.slice(1));

export const recall = (name) => chosen.get(name);

let writing;
let written = location.hash;

// If the user has gone to another address meanwhile, the page is about to load that one.
function write(method = 'replaceState') {
  if (location.hash !== written) return;
  history[method](OWN, '', `#${chosen}`);
  written = location.hash;
}

// Browsers allow only so many changes of address, so typing is waited out.
export function remember(name, value) {
  if (value) chosen.set(name, value);
  else chosen.delete(name);
  clearTimeout(writing);
  writing = setTimeout(write, 200);
}

const listeners = [];

// `listener` is called when the user has gone to another place in the console.
export const onMove = (listener) => listeners.push(listener);

function arrive(place) {
  for (const name of PLACE) remember(name, place[name]);
  for (const listener of listeners) listener();
}

// Leaves a step for the Back button.
export function go(place) {
  write();
  arrive(place);
  write('pushState');
}

onhashchange = () => {
  if (!history.state?.isOwn) return location.reload();
  written = location.hash;
  arrive(Object.fromEntries(new URLSearchParams(location.hash.slice(1))));
};
