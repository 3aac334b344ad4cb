# The simulation could not pause for over a minute

- **Found by** the simulation, in seeds 101 and 143 on `5589d00d`. It is a fault of the simulation, and not of the product.
- **How it showed.** "Waited in vain for time to pass", after a long outage whose time the records were to confirm.
- **Cause.** That check lets three rounds of 40 s pass, to see that one request confirms nothing. `Epilogue::wait` gave up after the 60 s that the cluster has for anything that is awaited.
- **Fix.** A pause lasts as long as it is told to. It awaits nothing of the cluster, so no limit on the product has changed, and shorter pauses take the same steps.
- **Test.** Those two seeds, which now reach the end of that check.
