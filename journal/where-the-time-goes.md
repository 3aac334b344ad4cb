# Where the time goes

## The questions for many machines

1. On 80 machines of two cores, which phase of a final takes the time, and which machines are last? One host cannot say, since its nodes share their processors.
2. What does the same table show at 12M records a second under 1,200 varied views, before and after leaders stop keeping open panes? That load alone needs more than one host's cores.
