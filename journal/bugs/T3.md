# T3: data-loss simulations excluded membership changes

**Found by** an independent, model-run reading of the changes to tests between 8501838 and b222fc28.

**The gap.** `--data-loss` replaced every change of nodes with a crash, so no disk was lost while a node was added, drained or removed.

**Now.** Those changes run, and half of the rounds start one near the loss. After an accepted loss, the operator repeats the changes that the catalog may have lost.
It also asks draining and leaving nodes for the status, since they may hold the only catalog.

**It found a real bug,** so none was planted. In 4 of the first 2,500 seeds, a node had been removed, and two of the catalog's three voters then lost their disks.
The printed `--accept-data-loss` succeeded, and the catalog never elected a leader.

**Not done.** The operator still acts only when every member is up, so no lost node stays down. One seed in 3,200 removes the only survivor just before all
other disks are lost. It fails with "No running node has stored the catalog", which is probably a fault of the scenario.

**A hang that it found.** In about 1 of 1,000 seeds, the catalog elected nobody after the printed command, once a learner had been removed. The cause was not traced. We suspect that the candidate had to consult
the removed node, whose address it had dropped, so an override now introduces all running nodes to one another. 500 seeds passed afterwards, which is too few to confirm that.
