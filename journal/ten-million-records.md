# Ten million records per second

**The question.** Do four storage groups on separate machines store 10M records per second for five minutes, with an exact count, and does `status`
still answer within 2 s? One machine cannot say: the generators alone need about 60 cores. By the rates per core on one machine, the smallest cluster that can
has 2 coordinators and 12 storage nodes of 4 cores, and 9 hosts of 8 cores for the generators.
